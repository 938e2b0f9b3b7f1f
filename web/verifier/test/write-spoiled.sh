#!/usr/bin/env bash
# Writes the audit module's spoiled records to $1/records, compiling their generator in $1/classes.
# It builds on the jars that ./quorate runs, so it needs no Maven run and leaves target/ alone.
set -euo pipefail

home=$(CDPATH='' cd -- "$(dirname "$0")/../../.." && pwd)
source "$home/scripts/jdk.sh"
source "$home/scripts/build.sh"
find_jdk
build_if_changed

sources=$home/audit/src/test/java
"$JAVA_HOME/bin/javac" -proc:none -cp "$lib/*" -sourcepath "$sources" -d "$1/classes" \
  "$sources/org/quorate/audit/SpoiledRecords.java"
"$JAVA_HOME/bin/java" --add-modules=jdk.incubator.vector -cp "$1/classes:$lib/*" \
  org.quorate.audit.SpoiledRecords "$1/records"

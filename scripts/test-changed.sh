# Sourced by scripts/test, for `quorate test changed`.

# What differs from the main branch, committed or not. On that branch, what is not yet pushed.
changed_files() {
  local base=main
  [[ $(git branch --show-current) != main ]] || base=$(git rev-parse -q --verify '@{upstream}' 2>/dev/null) || base=HEAD
  base=$(git merge-base HEAD "$base") || die "\`test changed\` needs a git checkout with a branch named main."
  git diff --name-only --no-renames "$base"
  git ls-files --others --exclude-standard
}

# A module, and every module that uses it, directly or not.
users_of() {
  local found=" $1 " before= module used
  until [[ $found == "$before" ]]; do
    before=$found
    for used in $before; do
      for module in $modules; do
        [[ $found == *" $module "* ]] || ! grep -q "<artifactId>quorate-$used<" "$module/pom.xml" || found+="$module "
      done
    done
  done
  echo "$found"
}

# Reads paths, and prints the parts that they can affect. A path that it does not know affects all.
affected_parts() {
  local path top
  while IFS= read -r path; do
    top=${path%%/*}
    [[ $path != *.java && $path != *pom.xml ]] || echo lint
    case $path in
      web/page/static/*) echo "$(users_of voter) web/page release" ;;
      web/page/test/support/watchdog.ts | web/verifier/*) echo web/page web/verifier release ;;
      web/page/*) echo web/page ;;
      model/*) echo model ;;
      */src/testing/*) echo "$modules" ;;
      */src/test/*) echo "$top lab" ;; # The lab's tests check the rules for all sources.
      docs/* | journal/* | README.md | CHANGELOG.md)
        echo release
        grep -rlE 'docs/|"docs"|README|CHANGELOG|journal/' ./*/src/test web/*/test | sed -E 's#^\./##; s#/(src/)?test/.*##'
        ;;
      *) if is_module "$top"; then echo "$(users_of "$top") web/page web/verifier release"; else echo "$all"; fi ;;
    esac
  done | xargs -r -n 1 | sort -u
}

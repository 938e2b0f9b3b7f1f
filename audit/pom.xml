<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.quorate</groupId>
    <artifactId>quorate</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>quorate-audit</artifactId>
  <description>Verifying, mirroring and monitoring the public record</description>
  <properties>
    <test.fixtures>${maven.multiModuleProjectDirectory}/lab/src/main/java/org/quorate/lab/fixture</test.fixtures>
  </properties>
  <dependencies>
    <dependency>
      <groupId>org.quorate</groupId>
      <artifactId>quorate-client</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>

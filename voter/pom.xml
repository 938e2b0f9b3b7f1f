<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.quorate</groupId>
    <artifactId>quorate</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>quorate-voter</artifactId>
  <description>The member's client and the booth</description>
  <dependencies>
    <dependency>
      <groupId>org.quorate</groupId>
      <artifactId>quorate-election</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.quorate</groupId>
      <artifactId>quorate-reader</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
  <build>
    <resources>
      <!-- The members' pages. The bundle there is committed, so this build needs no Node.js. -->
      <resource>
        <directory>../web/booth/static</directory>
        <targetPath>org/quorate/voter/site</targetPath>
      </resource>
    </resources>
  </build>
</project>

<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cedarleaf.tx</groupId>
    <artifactId>cedartx-parent</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>cedartx-harness</artifactId>

  <dependencies>
    <dependency><groupId>io.cedarleaf.tx</groupId><artifactId>cedartx-cli</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.cedarleaf.tx</groupId><artifactId>cedartx-simulation</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit</artifactId><version>1.5.1</version><scope>test</scope></dependency>
    <dependency><groupId>io.cedarleaf.tx</groupId><artifactId>cedartx-test-support</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>
</project>

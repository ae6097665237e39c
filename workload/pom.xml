<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cedarleaf.tx</groupId>
    <artifactId>cedartx-parent</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>cedartx-workload</artifactId>

  <dependencies>
    <dependency><groupId>io.cedarleaf.tx</groupId><artifactId>cedartx-client</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId><version>2.2.2</version></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>

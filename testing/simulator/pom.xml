<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>tidemark</groupId>
    <artifactId>tidemark-parent</artifactId>
    <version>0.3.1</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tidemark-simulator</artifactId>

  <properties>
    <coresPerTestClass>1</coresPerTestClass>
  </properties>

  <dependencies>
    <dependency>
      <groupId>tidemark</groupId>
      <artifactId>tidemark-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tidemark</groupId>
      <artifactId>tidemark-testkit</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
    <dependency>
      <groupId>tidemark</groupId>
      <artifactId>tidemark-store</artifactId>
      <version>${project.version}</version>
      <classifier>doubles</classifier>
    </dependency>
    <dependency>
      <groupId>tidemark</groupId>
      <artifactId>tidemark-builtin-database</artifactId>
      <version>${project.version}</version>
      <classifier>doubles</classifier>
    </dependency>
    <dependency>
      <groupId>tidemark</groupId>
      <artifactId>tidemark-disk</artifactId>
      <version>${project.version}</version>
      <classifier>doubles</classifier>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- The launcher runs the simulator from the checkout, with this class path. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.11.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>build-classpath</goal>
            </goals>
            <configuration>
              <outputFile>${project.build.directory}/classpath</outputFile>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>

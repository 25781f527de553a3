<?xml version="1.0" encoding="UTF-8"?>
<!-- Puts an unpacked Tidemark on a base image, with no container engine. `tidemark package` runs it. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>tidemark</groupId>
  <artifactId>tidemark-image</artifactId>
  <version>1</version>

  <build>
    <directory>${work}</directory>
    <plugins>
      <plugin>
        <groupId>com.google.cloud.tools</groupId>
        <artifactId>jib-maven-plugin</artifactId>
        <version>3.5.1</version>
        <configuration>
          <container>
            <entrypoint>/opt/tidemark/tidemark</entrypoint>
            <user>65532:65532</user>
            <format>OCI</format>
          </container>
          <extraDirectories>
            <paths>
              <path>
                <from>${unpacked}</from>
                <into>/opt/tidemark</into>
              </path>
            </paths>
            <permissions>
              <permission>
                <file>/opt/tidemark/tidemark</file>
                <mode>755</mode>
              </permission>
            </permissions>
          </extraDirectories>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>

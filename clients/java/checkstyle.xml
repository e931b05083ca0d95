<?xml version="1.0"?>
<!DOCTYPE module PUBLIC "-//Checkstyle//DTD Checkstyle Configuration 1.3//EN" "https://checkstyle.org/dtds/configuration_1_3.dtd">
<!-- Debian's Checkstyle cannot parse Java 17, so these rules read only lines. javac -Xlint -Werror checks the rest. -->
<module name="Checker">
  <module name="FileTabCharacter"/>
  <module name="NewlineAtEndOfFile"/>
  <module name="LineLength"><property name="max" value="150"/></module>
  <module name="RegexpSingleline"><property name="format" value="\s$|^import .*\*;"/></module>
</module>

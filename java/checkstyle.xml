<?xml version="1.0"?>
<!DOCTYPE module PUBLIC "-//Checkstyle//DTD Checkstyle Configuration 1.3//EN"
    "https://checkstyle.org/dtds/configuration_1_3.dtd">
<!-- clang-format sees to the layout, and javac to its own warnings. -->
<module name="Checker">
  <module name="FileLength"><property name="max" value="400"/></module>
  <module name="TreeWalker">
    <module name="IllegalImport">
      <property name="illegalPkgs" value="sun, jdk.internal, java.lang.reflect, io.netty.util.internal"/>
    </module>
    <!-- The channel checks, saves and sets back the fields of handlers. -->
    <module name="SuppressionXpathSingleFilter">
      <property name="files" value="/(Copy|Fields|Fingerprint|Forms|KeyHolders|Layout|Migration|Slot|Values)\.java$"/>
      <property name="message" value="Illegal import - java\.lang\.reflect\."/>
    </module>
    <module name="AvoidStarImport"/>
    <module name="RedundantImport"/>
    <module name="UnusedImports"/>
    <module name="ConstantName"/>
    <module name="LocalVariableName"/>
    <module name="MemberName"/>
    <module name="MethodName"/>
    <module name="ParameterName"/>
    <module name="TypeName"/>
    <module name="ModifierOrder"/>
    <module name="FinalClass"/>
    <module name="HideUtilityClassConstructor"/>
    <module name="MissingOverride"/>
    <module name="EmptyCatchBlock"/>
    <module name="EmptyStatement"/>
    <module name="EqualsHashCode"/>
    <module name="NoFinalizer"/>
    <module name="SimplifyBooleanExpression"/>
    <module name="SimplifyBooleanReturn"/>
    <module name="StringLiteralEquality"/>
    <module name="CyclomaticComplexity"><property name="max" value="12"/></module>
    <module name="MethodLength"><property name="max" value="60"/></module>
  </module>
</module>

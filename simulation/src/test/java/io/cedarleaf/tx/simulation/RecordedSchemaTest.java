package io.cedarleaf.tx.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Internal;
import com.google.protobuf.Message;
import io.cedarleaf.tx.api.proto.VersionRange;
import io.cedarleaf.tx.server.frame.RecordKind;
import io.cedarleaf.tx.server.membership.Upgrades;
import io.cedarleaf.tx.testing.RecordedFormats;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Element;
import org.w3c.dom.Node;

/** Every field of the messages that nodes exchange or store, one on each line. */
class RecordedSchemaTest {
  private static final List<String> INTERNAL_MODULES =
      List.of("raft", "storage", "transaction", "server");

  /** Only monitoring reads its messages, so a release may ignore their fields. */
  private static final String REPORT_FILE = "cedartx/report.proto";

  private final SortedSet<String> lines = new TreeSet<>();
  private final Set<Descriptor> visitedMessages = new HashSet<>();

  @Test
  void changesOnlyWithANewClusterVersion() throws Exception {
    addProtobufMessages();
    for (String module : List.of("raft", "transaction")) {
      var file = Path.of("..", module, "src/main/sbe/schema.xml").toFile();
      addElement(
          module,
          DocumentBuilderFactory.newInstance()
              .newDocumentBuilder()
              .parse(file)
              .getDocumentElement());
    }
    for (RecordKind kind : RecordKind.values()) {
      lines.add("RecordKind %s = %d".formatted(kind, kind.getCode()));
    }
    assertThat(lines).anyMatch(line -> line.startsWith("cedartx.v1.ClusterMap "));

    VersionRange supported = Upgrades.SUPPORTED_VERSIONS;
    new RecordedFormats(supported.getMaxVersion()).verifyOutput("schema.txt", List.copyOf(lines));
    new RecordedFormats(supported.getMinVersion()).verifyRetained("schema.txt", List.copyOf(lines));
  }

  private void addProtobufMessages() throws IOException {
    ClassPath classPath = ClassPath.from(getClass().getClassLoader());
    for (String module : INTERNAL_MODULES) {
      for (ClassPath.ClassInfo info :
          classPath.getTopLevelClasses("io.cedarleaf.tx." + module + ".proto")) {
        Class<?> type = info.load();
        if (Message.class.isAssignableFrom(type)) {
          addMessage(
              Internal.getDefaultInstance(type.asSubclass(Message.class)).getDescriptorForType());
        }
      }
    }
  }

  /** Also adds the messages of the public API that message contains. */
  private void addMessage(Descriptor message) {
    if (message.getFile().getName().equals(REPORT_FILE) || !visitedMessages.add(message)) {
      return;
    }
    for (FieldDescriptor field : message.getFields()) {
      String type = field.getType().name();
      if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        type = field.getMessageType().getFullName();
        addMessage(field.getMessageType());
      } else if (field.getType() == FieldDescriptor.Type.ENUM) {
        type = field.getEnumType().getFullName();
        field
            .getEnumType()
            .getValues()
            .forEach(
                value ->
                    lines.add(
                        "%s %s = %d"
                            .formatted(
                                value.getType().getFullName(),
                                value.getName(),
                                value.getNumber())));
      }
      String label = field.isRepeated() ? "repeated " : field.hasPresence() ? "optional " : "";
      lines.add(
          "%s %s = %d: %s%s"
              .formatted(message.getFullName(), field.getName(), field.getNumber(), label, type));
    }
  }

  /** The index of a field or a type in its parent determines its offset. */
  private void addElement(String parentPath, Element element) {
    var attributes = new TreeMap<String, String>();
    for (int index = 0; index < element.getAttributes().getLength(); index++) {
      Node attribute = element.getAttributes().item(index);
      attributes.put(attribute.getNodeName(), attribute.getNodeValue());
    }
    attributes.remove("description");
    String name = attributes.remove("name");
    String path = name == null ? parentPath : parentPath + "/" + name;
    boolean isOrdered = Set.of("sbe:message", "group", "composite").contains(element.getTagName());
    int childCount = 0;
    for (Node child = element.getFirstChild(); child != null; child = child.getNextSibling()) {
      if (child instanceof Element childElement) {
        addElement(isOrdered ? path + "/" + childCount : path, childElement);
        childCount++;
      }
    }
    String value = childCount == 0 ? element.getTextContent().strip() : "";
    lines.add("%s %s %s %s".formatted(path, element.getTagName(), attributes, value).strip());
  }
}

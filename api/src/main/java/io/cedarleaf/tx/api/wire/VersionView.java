package io.cedarleaf.tx.api.wire;

import com.google.protobuf.CodedInputStream;
import io.cedarleaf.tx.api.proto.Version;
import java.io.IOException;

/** A view of a serialized {@link Version}. */
public final class VersionView extends MessageView {
  private Version.KindCase kindCase = Version.KindCase.KIND_NOT_SET;
  private long value;

  VersionView() {}

  public Version.KindCase getKindCase() {
    return kindCase;
  }

  /** Returns the value of the field that is set. A boolean is false if this is 0. */
  public long getValue() {
    return value;
  }

  private void setKind(Version.KindCase newKindCase, long newValue) {
    kindCase = newKindCase;
    value = newValue;
  }

  @Override
  boolean readField(int tag, CodedInputStream input, ByteRange source) throws IOException {
    switch (tag) {
      case Version.TIMESTAMP_FIELD_NUMBER << 3 | VARINT ->
          setKind(Version.KindCase.TIMESTAMP, input.readInt64());
      case Version.ABSENT_SINCE_FIELD_NUMBER << 3 | VARINT ->
          setKind(Version.KindCase.ABSENT_SINCE, input.readInt64());
      case Version.ABSENT_FIELD_NUMBER << 3 | VARINT ->
          setKind(Version.KindCase.ABSENT, input.readInt64());
      case Version.ANY_FIELD_NUMBER << 3 | VARINT ->
          setKind(Version.KindCase.ANY, input.readInt64());
      default -> {
        return false;
      }
    }
    return true;
  }

  @Override
  void clearFields() {
    setKind(Version.KindCase.KIND_NOT_SET, 0);
  }
}

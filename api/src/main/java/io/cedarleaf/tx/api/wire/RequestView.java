package io.cedarleaf.tx.api.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.cedarleaf.tx.api.InvalidRequestException;
import io.cedarleaf.tx.api.Limits;
import io.cedarleaf.tx.api.ShardMap;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.proto.Request.BodyCase;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of a serialized {@link Request}, valid while the wrapped bytes are. Commits,
 * staged steps and reads are decoded in place. The other bodies are rare, and need {@link
 * #decodeRequest}.
 */
public final class RequestView extends MessageView {
  /** A step is at most three messages. */
  private static final int MAX_MESSAGE_COUNT = 4 * Limits.MAX_STEP_COUNT;

  /** A row takes over 32 bytes of a backup page, and is at most three messages. */
  private static final int MAX_PAGE_MESSAGE_COUNT = Limits.MAX_BACKUP_PAGE_BYTES / 8;

  private final ByteRange bytes = new ByteRange();
  private final int maxKeyCount;
  private long requestId;
  private int timeoutMillis;
  private boolean hasEnvelopes;
  private BodyCase bodyCase = BodyCase.BODY_NOT_SET;
  private boolean hasSeveralBodies;
  private @Nullable MessageView body;

  /** Reads decoderBytes, which end with their array. The requests of a batch share it. */
  private @Nullable CodedInputStream decoder;

  private final ByteRange decoderBytes = new ByteRange();

  // Created on first use, because a client makes a view for each request.
  private @Nullable CommitView commit;
  private @Nullable StageView stage;
  private @Nullable ReadView read;

  private @Nullable Request decodedRequest;
  private @Nullable IOException formatError;

  public RequestView() {
    this(Limits.MAX_READ_KEY_COUNT);
  }

  /** Decodes only the first maxKeyCount keys of a read. */
  public RequestView(int maxKeyCount) {
    this.maxKeyCount = maxKeyCount;
  }

  /** Accepts any bytes. If they are malformed, the view has the fields before the error. */
  public RequestView wrap(byte[] array, int offset, int length) {
    bytes.wrap(array, offset, length);
    try {
      clear();
      mergeMessage(seekDecoder(array, offset), decoderBytes, length);
      if (hasSeveralBodies) {
        // No encoder writes this. The generated parser decides, so that decodeRequest agrees.
        decodeFields(
            ByteRange.serializeMessage(BoundedParser.parseRequest(bytes, MAX_MESSAGE_COUNT)));
      }
    } catch (IOException exception) {
      formatError = exception;
      decoder = null;
    }
    return this;
  }

  /** Wraps a new array that holds exactly the serialized request. */
  public RequestView wrap(Request request) {
    wrap(request.toByteArray(), 0, request.getSerializedSize());
    decodedRequest = request;
    return this;
  }

  /** Drops every reference to the wrapped bytes, and the views that a large request needed. */
  public void releaseBytes() {
    bytes.clear();
    decoderBytes.clear();
    decoder = null;
    clear();
  }

  /** Throws {@link InvalidRequestException} if the decoded part of the bytes is malformed. */
  public void checkFormat() {
    if (formatError != null) {
      throw createFormatException(formatError);
    }
  }

  public ByteRange getBytes() {
    return bytes;
  }

  public long getRequestId() {
    return requestId;
  }

  public int getTimeoutMillis() {
    return timeoutMillis;
  }

  public boolean hasEnvelopes() {
    return hasEnvelopes;
  }

  public BodyCase getBodyCase() {
    return bodyCase;
  }

  /** Is empty unless the body case is COMMIT. */
  public CommitView getCommit() {
    if (commit == null) {
      commit = new CommitView(Limits.MAX_STEP_COUNT);
    }
    return commit;
  }

  /** Is empty unless the body case is STAGE. */
  public StageView getStage() {
    if (stage == null) {
      stage = new StageView(Limits.MAX_STEP_COUNT);
    }
    return stage;
  }

  /** Is empty unless the body case is READ. */
  public ReadView getRead() {
    if (read == null) {
      read = new ReadView(maxKeyCount);
    }
    return read;
  }

  /** Returns a copy that outlives the bytes. Throws {@link InvalidRequestException}. */
  public Request decodeRequest() {
    if (decodedRequest == null) {
      try {
        boolean mayHavePage = bodyCase == BodyCase.MAINTENANCE && formatError == null;
        decodedRequest =
            BoundedParser.parseRequest(
                bytes, mayHavePage ? MAX_PAGE_MESSAGE_COUNT : MAX_MESSAGE_COUNT);
      } catch (IOException exception) {
        throw createFormatException(exception);
      }
    }
    return decodedRequest;
  }

  /** Returns the group to whose loop the request is best submitted. Any loop can serve it. */
  public int getPreferredShard(ShardMap shardMap) {
    try {
      return switch (bodyCase) {
        case COMMIT -> getCommit().getId().getHomeShard(shardMap);
        case STAGE -> getStage().getId().getHomeShard(shardMap);
        case GET_STATUS -> shardMap.getHomeShard(decodeRequest().getGetStatus());
        case ABORT -> shardMap.getHomeShard(decodeRequest().getAbort());
        case INSPECT -> shardMap.getHomeShard(decodeRequest().getInspect().getId());
        case READ ->
            getRead().getKeys().size() == 0 ? 0 : getRead().getKeys().get(0).getShard(shardMap);
        case SCAN -> shardMap.getShard(decodeRequest().getScan().getPartition());
        case MAINTENANCE -> shardMap.getShardOfHash(decodeRequest().getMaintenance().getShard());
        case CREATE_FEED, DELETE_FEED, LIST_FEEDS, READ_FEED, ACKNOWLEDGE_FEED ->
            shardMap.getShardOfSlot(FeedRequests.getSlot(decodeRequest()));
        case GET_CLUSTER_MAP, BODY_NOT_SET -> 0;
      };
    } catch (InvalidRequestException exception) {
      return 0; // That loop refuses the request.
    }
  }

  @Override
  boolean readField(int tag, CodedInputStream input, ByteRange source) throws IOException {
    switch (tag) {
      case Request.REQUEST_ID_FIELD_NUMBER << 3 | VARINT -> requestId = input.readUInt64();
      case Request.TIMEOUT_MILLIS_FIELD_NUMBER << 3 | VARINT -> timeoutMillis = input.readUInt32();
      case Request.HAS_ENVELOPES_FIELD_NUMBER << 3 | VARINT -> hasEnvelopes = input.readBool();
      default -> {
        BodyCase newBodyCase = BodyCase.forNumber(WireFormat.getTagFieldNumber(tag));
        if (newBodyCase == null || WireFormat.getTagWireType(tag) != DELIMITED) {
          return false;
        }
        readBody(newBodyCase, input, source);
      }
    }
    return true;
  }

  @Override
  void clearFields() {
    requestId = 0;
    timeoutMillis = 0;
    hasEnvelopes = false;
    hasSeveralBodies = false;
    decodedRequest = null;
    formatError = null;
    bodyCase = BodyCase.BODY_NOT_SET;
    clearBody();
  }

  @SuppressWarnings("ReferenceEquality")
  private CodedInputStream seekDecoder(byte[] array, int offset) throws IOException {
    if (decoder != null && decoderBytes.getArray() == array) {
      int gapBytes = offset - decoderBytes.getOffset() - decoder.getTotalBytesRead();
      if (gapBytes >= 0) {
        decoder.skipRawBytes(gapBytes);
        return decoder;
      }
    }
    decoderBytes.wrap(array, offset, array.length - offset);
    decoder = CodedInputStream.newInstance(array, offset, array.length - offset);
    return decoder;
  }

  private void readBody(BodyCase newBodyCase, CodedInputStream input, ByteRange source)
      throws IOException {
    hasSeveralBodies |= bodyCase != BodyCase.BODY_NOT_SET;
    bodyCase = newBodyCase;
    clearBody();
    body =
        switch (bodyCase) {
          case COMMIT -> getCommit();
          case STAGE -> getStage();
          case READ -> getRead();
          default -> null;
        };
    if (body == null) {
      input.skipRawBytes(input.readRawVarint32());
    } else {
      body.mergeMessage(input, source);
    }
  }

  private void clearBody() {
    if (body != null) {
      body.clear();
      body = null;
    }
  }

  private static InvalidRequestException createFormatException(IOException cause) {
    return InvalidRequestException.createInvalid("request is malformed: " + cause.getMessage());
  }
}

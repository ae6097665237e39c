package io.cedarleaf.tx.examples;

import com.google.protobuf.ByteString;
import io.cedarleaf.tx.api.Steps;
import io.cedarleaf.tx.api.TransactionIds;
import io.cedarleaf.tx.api.proto.Key;
import io.cedarleaf.tx.api.proto.Outcome;
import io.cedarleaf.tx.api.proto.ReadResult;
import io.cedarleaf.tx.api.proto.TransactionId;
import io.cedarleaf.tx.client.BlockingClient;
import io.cedarleaf.tx.client.BlockingTransaction;
import io.cedarleaf.tx.client.CedartxClient;
import io.cedarleaf.tx.client.ClientOptions;
import io.cedarleaf.tx.client.ConflictException;
import io.cedarleaf.tx.client.Credentials;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * Saves study notes from two devices. The optional argument is HOST:PORT,... of a cluster. For a
 * cluster with TLS, set CEDARTX_CREDENTIALS to a directory with ca.crt and token.
 */
public final class CedarleafExample {
  private final String account = UUID.randomUUID().toString();
  private final Key note = Steps.key("note/" + account, "photosynthesis");
  private final Key citationCounter = Steps.key("citation/" + account, "");
  private final Key progressLog = Steps.key("progress/" + account, "");
  private final BlockingClient phone;
  private final BlockingClient laptop;

  private CedarleafExample(BlockingClient phone, BlockingClient laptop) {
    this.phone = phone;
    this.laptop = laptop;
  }

  public static void main(String[] arguments) {
    String endpoints = arguments.length > 0 ? arguments[0] : "127.0.0.1:7400";
    String credentialsDirectory = System.getenv().getOrDefault("CEDARTX_CREDENTIALS", "");
    ClientOptions options =
        ClientOptions.create(List.of(endpoints.split(",", -1)))
            .withCredentials(
                credentialsDirectory.isEmpty()
                    ? Credentials.NONE
                    : Credentials.load(Path.of(credentialsDirectory)));
    try (var phone = CedartxClient.connect(options).asBlocking();
        var laptop = CedartxClient.connect(options).asBlocking()) {
      var example = new CedarleafExample(phone, laptop);
      example.saveNote();
      example.editOnTwoDevices();
      example.resumeStagedSave();
      example.resendCommit();
      example.verifyRecords(4);
    }
  }

  /** run reruns the closure after a conflict, which suits an edit that can be recomputed. */
  private void saveNote() {
    String saved = phone.run(transaction -> addSaveSteps(transaction, "Light. "));
    System.out.println("Saved: " + saved);
  }

  /** begin and commit report a conflict, so that the application can ask the user to merge. */
  private void editOnTwoDevices() {
    BlockingTransaction phoneEdit = phone.begin();
    BlockingTransaction laptopEdit = laptop.begin();
    addSaveSteps(phoneEdit, "Soil. ");
    addSaveSteps(laptopEdit, "Water. ");
    laptopEdit.commit();
    try {
      phoneEdit.commit();
      throw new IllegalStateException("two edits of one version committed");
    } catch (ConflictException conflict) {
      System.out.println("The second edit was refused: " + conflict.getMessage());
    }
  }

  /** Staged steps block nobody. Any process that knows the ID and the step count can continue. */
  private void resumeStagedSave() {
    BlockingTransaction transaction = phone.begin();
    addSaveSteps(transaction, "Carbon dioxide. ");
    String id = TransactionIds.formatId(transaction.stage());
    int stepCount = transaction.getStagedStepCount();
    Outcome outcome = laptop.resume(TransactionIds.parseId(id), stepCount).commit();
    System.out.println(
        "Staged on the phone, resumed on the laptop: " + id + " " + outcome.getStatus());
  }

  /** A commit that is sent again under its ID returns the first outcome and changes nothing. */
  private void resendCommit() {
    var steps =
        List.of(
            Steps.add(citationCounter, 1),
            Steps.append(progressLog, ByteString.copyFromUtf8("cited")));
    TransactionId id = phone.generateId(steps);
    long firstTimestamp = phone.commit(id, steps).getCommitTimestamp();
    long secondTimestamp = phone.commit(id, steps).getCommitTimestamp();
    System.out.println("Sent twice; commit timestamps: " + firstTimestamp + ", " + secondTimestamp);
  }

  private void verifyRecords(int expectedCount) {
    ReadResult result = laptop.read(List.of(note, citationCounter, progressLog));
    long citationCount = result.getRecords(1).getCounter();
    int entryCount = result.getRecords(2).getEntriesCount();
    System.out.printf(
        "note=\"%s\" citationCount=%d entryCount=%d%n",
        result.getRecords(0).getValue().toStringUtf8(), citationCount, entryCount);
    if (citationCount != expectedCount || entryCount != expectedCount) {
      throw new IllegalStateException("expected " + expectedCount + " citations and log entries");
    }
  }

  private String addSaveSteps(BlockingTransaction transaction, String addition) {
    String text = transaction.read(note).getValue().toStringUtf8() + addition;
    transaction.put(note, ByteString.copyFromUtf8(text));
    transaction.add(citationCounter, 1);
    transaction.append(progressLog, ByteString.copyFromUtf8("saved " + note.getItem()));
    return text;
  }
}

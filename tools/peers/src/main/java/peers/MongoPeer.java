package peers;

import static com.mongodb.client.model.Filters.and;
import static com.mongodb.client.model.Filters.eq;

import com.mongodb.MongoNamespace;
import com.mongodb.ReadConcern;
import com.mongodb.TransactionOptions;
import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Accumulators;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.InsertManyOptions;
import com.mongodb.client.model.Updates;
import com.mongodb.client.model.bulk.ClientNamespacedWriteModel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.bson.Document;
import org.bson.types.ObjectId;

/**
 * Sharded MongoDB. A save is two round trips: one ordered bulkWrite with the counter last, then
 * commitTransaction.
 */
final class MongoPeer implements Peer {
  private static final double BACKOFF_MILLIS = 5;
  private static final MongoNamespace NOTES = new MongoNamespace("cedarleaf.notes");
  private static final MongoNamespace COUNTERS = new MongoNamespace("cedarleaf.counters");
  private static final MongoNamespace PROGRESS_LOG = new MongoNamespace("cedarleaf.progress_log");
  private static final TransactionOptions TRANSACTION_OPTIONS =
      TransactionOptions.builder()
          .readConcern(ReadConcern.LOCAL)
          .writeConcern(WriteConcern.MAJORITY.withJournal(true))
          .build();

  private final MongoClient mongos =
      MongoClients.create(
          "mongodb://127.0.0.1:20000/?maxPoolSize=1024&serverSelectionTimeoutMS=90000");
  private final MongoDatabase database = mongos.getDatabase("cedarleaf");

  @Override
  public void loadData() {
    initiateReplicaSet("config", 20010, 1);
    for (int shard = 0; shard < SHARD_COUNT; shard++)
      initiateReplicaSet("shard" + shard, 20100 + 10 * shard, 3);
    MongoDatabase admin = mongos.getDatabase("admin");
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      admin.runCommand(
          new Document("addShard", "shard" + shard + "/127.0.0.1:" + (20100 + 10 * shard)));
    }
    admin.runCommand(new Document("balancerStop", 1));
    database.drop();
    for (MongoNamespace namespace : List.of(NOTES, COUNTERS, PROGRESS_LOG)) {
      admin.runCommand(
          new Document("shardCollection", namespace.getFullName())
              .append("key", new Document("_id", "hashed")));
    }
    insertDocuments(
        NOTES,
        USER_COUNT,
        id ->
            new Document("_id", id)
                .append("version", INITIAL_VERSION)
                .append("body", Save.generateBytes(Save.NOTE_BYTES)));
    insertDocuments(COUNTERS, COUNTER_COUNT, id -> new Document("_id", id).append("n", 0L));
  }

  private static void initiateReplicaSet(String name, int firstPort, int memberCount) {
    List<Document> members = new ArrayList<>();
    for (int index = 0; index < memberCount; index++) {
      members.add(new Document("_id", index).append("host", "127.0.0.1:" + (firstPort + index)));
    }
    try (MongoClient member =
        MongoClients.create("mongodb://127.0.0.1:" + firstPort + "/?directConnection=true")) {
      MongoDatabase admin = member.getDatabase("admin");
      if (admin.runCommand(new Document("hello", 1)).containsKey("setName")) return;
      admin.runCommand(
          new Document("replSetInitiate", new Document("_id", name).append("members", members)));
    }
  }

  private void insertDocuments(
      MongoNamespace namespace, int count, LongFunction<Document> createDocument) {
    var collection = database.getCollection(namespace.getCollectionName());
    var options = new InsertManyOptions().ordered(false);
    LongStream.range(0, count / 5000)
        .parallel()
        .forEach(
            batch ->
                collection.insertMany(
                    LongStream.range(batch * 5000, (batch + 1) * 5000)
                        .mapToObj(createDocument)
                        .toList(),
                    options));
  }

  @Override
  public Client openClient() {
    ClientSession session = mongos.startSession();
    return new Client() {
      @Override
      public boolean saveNote(Save save) {
        var writes =
            List.<ClientNamespacedWriteModel>of(
                ClientNamespacedWriteModel.updateOne(
                    NOTES,
                    and(eq("_id", (long) save.userId), eq("version", save.expectedVersion)),
                    Updates.combine(Updates.set("body", save.body), Updates.inc("version", 1L))),
                // With an ObjectId key, a stale save fails the version check instead of raising a
                // duplicate key error.
                ClientNamespacedWriteModel.insertOne(
                    PROGRESS_LOG,
                    new Document("_id", new ObjectId())
                        .append("user", save.userId)
                        .append("entry", save.logEntry)),
                ClientNamespacedWriteModel.updateOne(
                    COUNTERS, eq("_id", (long) save.counterId), Updates.inc("n", 1L)));
        // withTransaction retries TransientTransactionError and UnknownTransactionCommitResult.
        return session.withTransaction(
            () -> {
              save.beginAttempt(BACKOFF_MILLIS);
              if (mongos.bulkWrite(session, writes).getMatchedCount() == 2) return true;
              session.abortTransaction();
              return false;
            },
            TRANSACTION_OPTIONS);
      }

      @Override
      public void close() {
        session.close();
      }
    };
  }

  @Override
  public Totals readTotals() {
    Document sum =
        database
            .getCollection(COUNTERS.getCollectionName())
            .aggregate(List.of(Aggregates.group(null, Accumulators.sum("n", "$n"))))
            .first();
    return new Totals(
        sum.getLong("n"),
        database.getCollection(PROGRESS_LOG.getCollectionName()).countDocuments());
  }
}

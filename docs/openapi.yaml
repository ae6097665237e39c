openapi: 3.1.0
info:
  title: cedartx
  version: 0.9.0
  description: All-or-nothing updates over sharded, replicated data. http-api.md explains the retry rules and lists the errors.
servers:
  - url: http://localhost:7400
security: [{}, {token: []}]
paths:
  /v1/transactions/{id}/commit:
    parameters: [$ref: '#/components/parameters/id', $ref: '#/components/parameters/timeout', $ref: '#/components/parameters/clusterId']
    post:
      operationId: commitTransaction
      summary: Commits steps atomically, at most once per ID.
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/Commit'}}}}
      responses:
        '200': {$ref: '#/components/responses/Outcome'}
        '409': {$ref: '#/components/responses/Outcome'}
        '503': {$ref: '#/components/responses/Unknown'}
        default: {$ref: '#/components/responses/Error'}
  /v1/transactions/{id}/steps/0:
    parameters:
      - $ref: '#/components/parameters/id'
      - $ref: '#/components/parameters/timeout'
      - $ref: '#/components/parameters/clusterId'
      - {name: lifetime_seconds, in: query, schema: {type: integer, minimum: 0, maximum: 86400, default: 600}}
      - {name: index_inferred, in: query, description: The client chose the index by counting the staged steps. Stored with the step., schema: {type: boolean, default: false}}
    put:
      operationId: stageStep
      summary: Stages the first step durably. Later steps need stageSteps. 409 means that the transaction is already final.
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/Step'}}}}
      responses:
        '200':
          description: The digest that the commit lists at index 0.
          content: {application/json: {schema: {type: object, required: [digest], properties: {digest: {type: string}}}}}
        '409': {$ref: '#/components/responses/Outcome'}
        '503': {$ref: '#/components/responses/Unknown'}
        default: {$ref: '#/components/responses/Error'}
  /v1/transactions/{id}/stage:
    parameters:
      - $ref: '#/components/parameters/id'
      - $ref: '#/components/parameters/timeout'
      - $ref: '#/components/parameters/clusterId'
      - {name: lifetime_seconds, in: query, schema: {type: integer, minimum: 0, maximum: 86400, default: 600}}
      - {name: index_inferred, in: query, description: The client chose first_index by counting the staged steps. Stored with the steps., schema: {type: boolean, default: false}}
    post:
      operationId: stageSteps
      summary: Stages all of the steps or none, at consecutive indexes. 409 means that the transaction is already final.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [first_index, steps]
              properties:
                first_index: {type: integer, minimum: 0, maximum: 9999}
                boundary_indexes: {type: array, maxItems: 10000, items: {type: integer, minimum: 0, maximum: 9999}, description: The only indexes at which a new step may follow an already staged step of this request.}
                steps: {type: array, minItems: 1, maxItems: 10000, items: {$ref: '#/components/schemas/Step'}}
      responses:
        '200':
          description: The digests that the commit lists at these indexes.
          content: {application/json: {schema: {type: object, required: [digests], properties: {digests: {type: array, items: {type: string}}}}}}
        '409': {$ref: '#/components/responses/Outcome'}
        '503': {$ref: '#/components/responses/Unknown'}
        default: {$ref: '#/components/responses/Error'}
  /v1/transactions/{id}/status:
    parameters: [$ref: '#/components/parameters/id', $ref: '#/components/parameters/timeout', $ref: '#/components/parameters/clusterId']
    post:
      operationId: getStatus
      summary: Returns the final outcome. Waits briefly for a running commit, then aborts the transaction.
      responses: &outcomeResponses
        '200': {$ref: '#/components/responses/Outcome'}
        '503': {$ref: '#/components/responses/Unknown'}
        default: {$ref: '#/components/responses/Error'}
  /v1/transactions/{id}/abort:
    parameters: [$ref: '#/components/parameters/id', $ref: '#/components/parameters/timeout', $ref: '#/components/parameters/clusterId']
    post:
      operationId: abortTransaction
      summary: Aborts the transaction unless it has committed, and returns the final outcome.
      responses: *outcomeResponses
  /v1/transactions/{id}:
    parameters:
      - $ref: '#/components/parameters/id'
      - $ref: '#/components/parameters/timeout'
      - $ref: '#/components/parameters/clusterId'
      - {name: include_steps, in: query, schema: {type: boolean, default: false}}
    get:
      operationId: inspectTransaction
      summary: Returns the status record and changes nothing.
      responses: *outcomeResponses
  /v1/read:
    parameters: [$ref: '#/components/parameters/timeout', $ref: '#/components/parameters/clusterId']
    post:
      operationId: readKeys
      summary: Reads keys at one snapshot.
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/Read'}}}}
      responses: &readResponses
        '200':
          description: Records, in request order for a read and in item order for a scan.
          content: {application/json: {schema: {$ref: '#/components/schemas/ReadResult'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/scan:
    parameters: [$ref: '#/components/parameters/timeout', $ref: '#/components/parameters/clusterId']
    post:
      operationId: scanPartition
      summary: Returns one page of a partition's items.
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/Scan'}}}}
      responses: *readResponses
  /v1/feeds:
    parameters: [$ref: '#/components/parameters/timeout', $ref: '#/components/parameters/clusterId']
    get:
      operationId: listFeeds
      summary: Returns every change feed with its state and lag.
      responses: &feedResponses
        '200':
          description: All feeds, or the one that was created or acknowledged, or none after a deletion.
          content: {application/json: {schema: {type: object, required: [feeds], properties: {feeds: {type: array, items: {$ref: '#/components/schemas/Feed'}}, timestamp: {$ref: '#/components/schemas/Decimal'}}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/feeds/{name}/create:
    parameters: [$ref: '#/components/parameters/feedName', $ref: '#/components/parameters/timeout', $ref: '#/components/parameters/clusterId']
    post:
      operationId: createFeed
      summary: Starts to retain changes, or returns the feed that exists with the same options.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                max_lag_seconds: {type: integer, minimum: 60, maximum: 86400, default: 3600}
                part_count: {type: integer, minimum: 1, maximum: 64, default: 1}
                include_snapshot: {type: boolean}
                observed_timestamp: &observedTimestamp {$ref: '#/components/schemas/Decimal', description: The timestamp of a new list of the feeds. The request has no effect after one with a higher value.}
      responses: *feedResponses
  /v1/feeds/{name}/read:
    parameters: [$ref: '#/components/parameters/feedName', $ref: '#/components/parameters/timeout', $ref: '#/components/parameters/clusterId']
    post:
      operationId: readFeed
      summary: Returns one page of whole transactions in commit order, or 410 with the error FEED_EXPIRED.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                position: {type: string, description: 'Of a page or a transaction, or "start". The default is the acknowledged position of part.'}
                part: {type: integer, minimum: 0, maximum: 63, default: 0}
                size_bytes: {type: integer, minimum: 0, maximum: 4194304, default: 1048576}
                include_outcomes: {type: boolean}
                after_timestamp: {$ref: '#/components/schemas/Decimal', description: Skips the transactions from position up to this commit timestamp. Needs max_timestamp.}
                max_timestamp: {$ref: '#/components/schemas/Decimal', description: 'The page ends at this commit timestamp or sooner, and never exceeds size_bytes.'}
                resolve_only: {type: boolean, description: 'Returns a new available_timestamp, and no transaction.'}
      responses:
        '200':
          description: The page, which may be empty.
          content: {application/json: {schema: {$ref: '#/components/schemas/FeedPage'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/feeds/{name}/acknowledge:
    parameters: [$ref: '#/components/parameters/feedName', $ref: '#/components/parameters/timeout', $ref: '#/components/parameters/clusterId']
    post:
      operationId: acknowledgeFeed
      summary: Releases the changes of one part before a position.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [position]
              properties:
                position: {type: string}
      responses: *feedResponses
  /v1/feeds/{name}/delete:
    parameters: [$ref: '#/components/parameters/feedName', $ref: '#/components/parameters/timeout', $ref: '#/components/parameters/clusterId']
    post:
      operationId: deleteFeed
      summary: Deletes a feed, if it exists.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                observed_timestamp: *observedTimestamp
      responses: *feedResponses
  /v1/cluster:
    parameters: [$ref: '#/components/parameters/timeout', $ref: '#/components/parameters/clusterId']
    get:
      operationId: getClusterMap
      summary: Returns the nodes and the placement of shards.
      responses:
        '200':
          description: The cluster map.
          content: {application/json: {schema: {$ref: '#/components/schemas/ClusterMap'}}}
        default: {$ref: '#/components/responses/Error'}
  /livez:
    get:
      operationId: checkLiveness
      summary: Answers while the process runs.
      security: []
      responses:
        '200': {$ref: '#/components/responses/Text'}
        default: {$ref: '#/components/responses/Error'}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Answers 200 once the node has warmed up and has the current map, and every replica has recovered and knows its leader, unless the node is slow or its disk is blocked.
      security: []
      responses:
        '200': {$ref: '#/components/responses/Text'}
        '503': {$ref: '#/components/responses/Text'}
        default: {$ref: '#/components/responses/Error'}
  /metrics:
    get:
      operationId: getMetrics
      summary: Returns the metrics of this node in the Prometheus text format.
      responses:
        '200': {$ref: '#/components/responses/Text'}
        default: {$ref: '#/components/responses/Error'}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: Required over https by a node with a security directory.}
  parameters:
    id: {name: id, in: path, required: true, description: Up to 128 bytes of UTF-8., schema: {type: string, minLength: 1, maxLength: 128}}
    feedName: {name: name, in: path, required: true, schema: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$'}}
    clusterId: {name: cedartx-cluster-id, in: header, description: A node of another cluster answers 412 with the error WRONG_CLUSTER. Replies name the node's cluster in the same header., schema: {type: string}}
    timeout: {name: timeout_millis, in: query, schema: {type: integer, minimum: 0, maximum: 60000, default: 5000}}
  responses:
    Text:
      description: Plain text.
      content: {text/plain: {schema: {type: string}}}
    Outcome:
      description: The transaction's status record.
      content: {application/json: {schema: {$ref: '#/components/schemas/Outcome'}}}
    Unknown:
      description: No durable answer by the deadline. Resend under the same ID, or ask for the status.
      content: {application/json: {schema: {oneOf: [$ref: '#/components/schemas/Outcome', $ref: '#/components/schemas/Error']}}}
    Error:
      description: A refusal, which speaks only for this request. 429 carries Retry-After. 410 with the error EXPIRED is final; the ID is older than the retention period and will not apply, but may have applied before.
      content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}
  schemas:
    Int64: {type: [string, integer], pattern: '^-?[0-9]+$', description: A signed 64-bit integer.}
    Decimal: {type: string, pattern: '^-?[0-9]+$'}
    PageSize: {type: integer, minimum: 0, maximum: 10000, default: 1000}
    Partition: {type: string, minLength: 1}
    WaitMillis: {type: integer, minimum: 0, maximum: 30000, description: How long to wait for a write. Needs after or changed_since.}
    Placement: {type: object, properties: {node_ids: {type: array, items: {type: integer}}}}
    Step:
      type: object
      additionalProperties: false
      required: [op, partition]
      properties:
        op: {enum: [put, delete, add, append, trim, delete_range, check, check_range]}
        partition: {$ref: '#/components/schemas/Partition'}
        item: {type: string, description: All operations but delete_range and check_range. Empty if omitted.}
        value: {type: string, description: put and append need this or value_base64.}
        value_base64: {type: string, contentEncoding: base64}
        expected_version:
          type: [string, integer]
          description: Required for put, delete and check. A version that a read returned, "absent" or "any". A token absent@SNAPSHOT without its cluster ID needs the header cedartx-cluster-id.
        delta: {$ref: '#/components/schemas/Int64', description: Required for add.}
        minimum: {$ref: '#/components/schemas/Int64', description: For add. The least total after the transaction.}
        maximum: {$ref: '#/components/schemas/Int64', description: For add. The highest total after the transaction.}
        start: {type: string, description: The lowest item of a range.}
        end: {type: string, description: The lowest item above a range. No bound if empty.}
        through: {$ref: '#/components/schemas/Entry', description: trim needs this or keep_newest.}
        keep_newest: {type: integer, minimum: 0, maximum: 100000}
        ttl_seconds: {type: integer, minimum: 1, maximum: 315360000, description: For put. Deletes the value this long after the commit.}
        prefix: {type: string, description: For delete_range and check_range. Empty if omitted.}
        snapshot: {$ref: '#/components/schemas/Int64', description: 'Required for check_range, which also needs the header cedartx-cluster-id.'}
    Commit:
      type: object
      additionalProperties: false
      required: [steps]
      properties:
        trace: {type: boolean, description: Asks for the time of each stage in the outcome}
        steps:
          type: array
          minItems: 1
          maxItems: 10000
          items:
            oneOf:
              - $ref: '#/components/schemas/Step'
              - {type: object, additionalProperties: false, required: [staged], properties: {staged: {type: string}}}
        boundary_indexes: {type: array, maxItems: 10000, items: {type: integer, minimum: 0, maximum: 9999}, description: The only indexes at which an unstaged step may follow the staged steps.}
        priority: {$ref: '#/components/schemas/Int64'}
    Read:
      type: object
      additionalProperties: false
      required: [keys]
      properties:
        keys:
          type: array
          minItems: 1
          maxItems: 10000
          items:
            type: object
            additionalProperties: false
            required: [partition]
            properties: {partition: {$ref: '#/components/schemas/Partition'}, item: {type: string}}
        snapshot: {$ref: '#/components/schemas/Int64'}
        entry_limit: {$ref: '#/components/schemas/PageSize'}
        cursor: {type: string, description: A log record's cursor. Needs exactly one key.}
        allow_stale: {type: boolean}
        wait_millis: {$ref: '#/components/schemas/WaitMillis'}
        after:
          description: Reads the oldest entries of one log after this one.
          oneOf: [{const: start}, {$ref: '#/components/schemas/Entry'}]
    Scan:
      type: object
      additionalProperties: false
      required: [partition]
      properties:
        partition: {$ref: '#/components/schemas/Partition'}
        prefix: {type: string}
        start: {type: string, description: The lowest item to include.}
        end: {type: string, description: The lowest item to exclude. No bound if empty.}
        reverse: {type: boolean}
        keys_only: {type: boolean}
        changed_since: {$ref: '#/components/schemas/Int64', description: Returns only the keys written after this snapshot.}
        wait_millis: {$ref: '#/components/schemas/WaitMillis'}
        fresh_snapshot: {type: boolean, description: Continues after cursor at a new snapshot.}
        limit: {$ref: '#/components/schemas/PageSize'}
        cursor: {type: string}
        snapshot: {$ref: '#/components/schemas/Int64'}
    Outcome:
      type: object
      required: [status]
      properties:
        status: {enum: [COMMITTED, ABORTED, UNKNOWN, OPEN, NOT_FOUND]}
        commit_timestamp: {$ref: '#/components/schemas/Decimal'}
        hot_slot: {type: integer, description: A hint for choosing later IDs after an add to a hot counter.}
        reason: {enum: [CONFLICT, WRONG_KIND, UNAVAILABLE, SNAPSHOT_EXPIRED, COUNTER_OVERFLOW, BOUND_EXCEEDED, REQUESTED, TIMED_OUT]}
        conflicts:
          type: array
          items:
            type: object
            required: [partition, item, expected_version, current_version]
            properties: {partition: {type: string}, item: {type: string}, expected_version: {type: string}, current_version: {type: string}}
        staged_steps:
          type: array
          items:
            type: object
            required: [step_index, digest, partition, item]
            properties: {step_index: {type: integer}, digest: {type: string}, partition: {type: string}, item: {type: string}, index_inferred: {type: boolean}, step: {$ref: '#/components/schemas/Step'}}
        priority: {$ref: '#/components/schemas/Decimal'}
        retry_after_micros: {type: integer}
        trace:
          type: array
          description: If the commit has asked for it
          items:
            type: object
            required: [stage, micros]
            properties:
              stage: {enum: [queue, admission, forward, forward_and_home, lookup, earlier_attempts, timestamp, validation, home, replication]}
              node: {type: integer}
              shard: {type: integer}
              replica: {type: integer}
              micros: {type: integer}
        message: {type: string}
    ReadResult:
      type: object
      required: [snapshot, records]
      properties:
        snapshot: {$ref: '#/components/schemas/Decimal'}
        records: {type: array, items: {$ref: '#/components/schemas/Record'}}
        cursor: {type: string, description: 'Set unless a scan has ended. The next page can be empty.'}
        lists_all_keys: {type: boolean, description: 'The deletions after changed_since are unknown, so every existing key is listed.'}
    Record:
      type: object
      required: [partition, item, kind, version]
      properties:
        partition: {type: string}
        item: {type: string}
        kind: {enum: [value, counter, log, absent]}
        version: {type: string, description: 'A commit timestamp, or absent@SNAPSHOT:CLUSTER_ID for an absent key.'}
        value: {type: string, description: 'Text, or the decimal value of a counter.'}
        value_base64: {type: string, contentEncoding: base64}
        entries: {type: array, items: {$ref: '#/components/schemas/Entry'}}
        cursor: {type: string, description: Set if the log has older entries.}
        expires_at: {$ref: '#/components/schemas/Decimal', description: The timestamp after which a value with a TTL is deleted.}
        ttl_seconds: {type: integer, description: The time from the snapshot to expires_at.}
        unchanged: {type: boolean, description: With lists_all_keys. The content is omitted.}
        has_newer_entries: {type: boolean, description: For a read with after.}
        truncated: {type: boolean, description: Entries that followed after may have been removed.}
    Entry:
      type: object
      description: A log entry. As a position in a request, it needs no value.
      required: [commit_timestamp, transaction_id, step_index]
      properties:
        value: {type: string}
        value_base64: {type: string, contentEncoding: base64}
        commit_timestamp: {$ref: '#/components/schemas/Decimal'}
        transaction_id: {type: string, format: uuid}
        step_index: {type: integer}
    Feed:
      type: object
      required: [name, state, max_lag_seconds, part_count, include_snapshot, start_timestamp, lag_millis]
      properties:
        name: {type: string}
        state: {enum: [ACTIVE, EXPIRED, INCOMPLETE]}
        expiry_reason: {type: string}
        max_lag_seconds: {type: integer}
        part_count: {type: integer}
        include_snapshot: {type: boolean}
        start_timestamp: {$ref: '#/components/schemas/Decimal'}
        lag_millis: {type: array, items: {type: integer}, description: The age of each part's acknowledged position.}
    FeedPage:
      type: object
      required: [start_position, records, lost_keys, transactions, position, resolved_timestamp, caught_up]
      properties:
        start_position: {type: string}
        records: {type: array, items: {$ref: '#/components/schemas/Record'}, description: Of the initial snapshot.}
        lost_keys: {type: array, items: {type: object, properties: {partition: {type: string}, item: {type: string}}}}
        transactions:
          type: array
          items:
            type: object
            required: [transaction_id, commit_timestamp, changes, position]
            properties:
              transaction_id: {type: string, format: uuid}
              commit_timestamp: {$ref: '#/components/schemas/Decimal'}
              status: {enum: [COMMITTED, ABORTED], description: With include_outcomes.}
              reason: {type: string}
              changes: {type: array, items: {$ref: '#/components/schemas/Change'}}
              position: {type: string, description: Resumes after this transaction.}
        position: {type: string, description: Where the next page begins.}
        resolved_timestamp: {$ref: '#/components/schemas/Decimal'}
        caught_up: {type: boolean, description: Pause before the next read.}
        available_timestamp: {$ref: '#/components/schemas/Decimal', description: The commits up to this timestamp can be read now.}
        suggested_span: {$ref: '#/components/schemas/Decimal', description: The difference of max_timestamp and after_timestamp that fills half of size_bytes.}
    Change:
      type: object
      required: [op, partition]
      properties:
        op: {enum: [put, delete, add, append, trim, delete_range]}
        start: {type: string}
        end: {type: string, description: Excluded. Empty for no bound.}
        partition: {type: string}
        item: {type: string}
        value: {type: string}
        value_base64: {type: string, contentEncoding: base64}
        expires_at: {$ref: '#/components/schemas/Decimal'}
        value_lost: {type: boolean, description: Replaces a value that was damaged beyond repair.}
        delta: {$ref: '#/components/schemas/Decimal'}
        step_index: {type: integer}
        through: {$ref: '#/components/schemas/Entry'}
    ClusterMap:
      type: object
      required: [cluster_id, version, nodes, shards, metadata]
      properties:
        cluster_id: {type: string}
        version: {$ref: '#/components/schemas/Decimal'}
        nodes:
          type: array
          items:
            type: object
            properties: {node_id: {type: integer}, client_address: {type: string}, peer_address: {type: string}, zone: {type: string}, machine_id: {type: string}, state: {type: string, enum: [ACTIVE, DECOMMISSIONING, DECOMMISSIONED]}}
        shards: {type: array, items: {$ref: '#/components/schemas/Placement'}}
        metadata: {$ref: '#/components/schemas/Placement'}
    Error:
      type: object
      required: [error, message]
      properties: {error: {type: string}, message: {type: string}}

<?xml version="1.0" encoding="UTF-8"?>
<!-- A Raft message is a Header and then the body that its type names. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="io.cedarleaf.tx.raft.sbe" id="2" version="0" byteOrder="littleEndian">
  <types>
    <!-- Required by SBE, and never sent: the handshake checks the wire version. -->
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="groupSizeEncoding">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="numInGroup" primitiveType="uint16"/>
    </composite>
    <composite name="bytes">
      <type name="length" primitiveType="uint32" maxValue="1073741824"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
    <enum name="BodyType" encodingType="uint8">
      <validValue name="APPEND_REQUEST">0</validValue>
      <validValue name="APPEND_RESPONSE">1</validValue>
      <validValue name="CONTROL" description="A ControlMessage of raft.proto.">2</validValue>
    </enum>
    <enum name="EntryKind" encodingType="uint8">
      <validValue name="EMPTY">0</validValue>
      <validValue name="DATA">1</validValue>
      <validValue name="MEMBERSHIP" description="A Membership of raft.proto.">2</validValue>
    </enum>
    <set name="SenderFlags" encodingType="uint8">
      <choice name="recovering" description="The sender does not know itself to be admitted.">0</choice>
      <choice name="lost" description="It is known to have lost entries or votes, and has not been admitted since.">1</choice>
    </set>
  </types>

  <sbe:message name="Header" id="1">
    <field name="term" id="1" type="int64" description="The sender's term."/>
    <field name="nonce" id="2" type="int64" description="Identifies the sender's process. Random, so nonces have no order, and never 0."/>
    <field name="admissionIndex" id="3" type="int64" description="An index at which the committed membership named the sender in the generation of term, or 0."/>
    <field name="group" id="4" type="int32"/>
    <field name="sourceId" id="5" type="int32"/>
    <field name="targetId" id="6" type="int32"/>
    <field name="flags" id="7" type="SenderFlags"/>
    <field name="bodyType" id="8" type="BodyType"/>
  </sbe:message>

  <sbe:message name="AppendRequest" id="2" description="Without entries, this is a heartbeat.">
    <field name="previousIndex" id="1" type="int64"/>
    <field name="previousTerm" id="2" type="int64"/>
    <field name="commitIndex" id="3" type="int64"/>
    <field name="round" id="4" type="int64" description="The leader's newest confirmation round."/>
    <field name="epoch" id="5" type="int64" description="Increases whenever the leader sees a new nonce of this follower or starts to retransmit."/>
    <group name="entries" id="6">
      <field name="term" id="7" type="int64"/>
      <field name="kind" id="8" type="EntryKind"/>
      <field name="checksum" id="10" type="int32" description="See EntryChecksum."/>
      <data name="body" id="9" type="bytes"/>
    </group>
  </sbe:message>

  <sbe:message name="AppendResponse" id="3">
    <field name="matchIndex" id="1" type="int64" description="The follower's durable log equals the leader's up to this index."/>
    <field name="round" id="2" type="int64" description="The highest that this process has received in this term."/>
    <field name="epoch" id="3" type="int64" description="The highest that this process has received in this term."/>
    <!-- If a request of this epoch was rejected, the last entry that may match the leader's log; else index -1. -->
    <field name="hintIndex" id="4" type="int64"/>
    <field name="hintTerm" id="5" type="int64"/>
    <!-- While the follower's store is erased and it accepts no entries, a committed position; else index -1.
         A snapshot below it may be refused, so the leader must commit this far even without a majority. -->
    <field name="snapshotIndex" id="6" type="int64"/>
    <field name="snapshotTerm" id="7" type="int64"/>
  </sbe:message>
</sbe:messageSchema>

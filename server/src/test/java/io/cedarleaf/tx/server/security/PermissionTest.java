package io.cedarleaf.tx.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.cedarleaf.tx.api.proto.AcknowledgeFeedRequest;
import io.cedarleaf.tx.api.proto.MaintenanceRequest;
import io.cedarleaf.tx.api.proto.Request;
import io.cedarleaf.tx.api.wire.RequestView;
import io.cedarleaf.tx.testing.DetectsMutation;
import org.junit.jupiter.api.Test;

class PermissionTest {
  @Test
  @DetectsMutation(
      name = "right-acknowledgment-fields",
      rule =
          "An acknowledgment that can expire a feed, or release a backup's changes, needs admin.")
  void requiresAdminForAnAcknowledgmentThatCanCauseAGap() {
    assertThat(getPermission("search", 0)).isEqualTo(Permission.WRITE);
    assertThat(getPermission("backup-index", 0)).isEqualTo(Permission.WRITE);
    assertThat(getPermission("search", 1)).isEqualTo(Permission.ADMIN);
    assertThat(getPermission("backup-0123abcd", 0)).isEqualTo(Permission.ADMIN);
  }

  @Test
  void requiresAdminForAllMaintenanceExceptDescribe() {
    for (FieldDescriptor field :
        MaintenanceRequest.getDescriptor().getOneofs().getFirst().getFields()) {
      var maintenance = MaintenanceRequest.newBuilder();
      maintenance.setField(field, maintenance.getField(field));
      var request =
          new RequestView().wrap(Request.newBuilder().setMaintenance(maintenance).build());

      assertThat(Permission.getRequiredPermission(request))
          .as(field.getName())
          .isEqualTo(maintenance.hasDescribe() ? Permission.WRITE : Permission.ADMIN);
    }
  }

  private static Permission getPermission(String feedName, long expectedDurableTimestamp) {
    var acknowledgment =
        AcknowledgeFeedRequest.newBuilder()
            .setName(feedName)
            .setExpectedDurableTimestamp(expectedDurableTimestamp);
    return Permission.getRequiredPermission(
        new RequestView().wrap(Request.newBuilder().setAcknowledgeFeed(acknowledgment).build()));
  }
}

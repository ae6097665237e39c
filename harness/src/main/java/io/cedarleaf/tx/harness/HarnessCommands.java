package io.cedarleaf.tx.harness;

import io.cedarleaf.tx.cli.common.CommandProvider;
import io.cedarleaf.tx.harness.faults.DrillCommand;
import io.cedarleaf.tx.harness.faults.FaultsCommand;
import io.cedarleaf.tx.harness.workload.WorkloadCommand;
import java.util.List;

/** The commands that test a cluster, which the server archive does not have. */
public final class HarnessCommands implements CommandProvider {
  @Override
  public List<Class<?>> listCommands() {
    return List.of(
        DemoCommand.class,
        WorkloadCommand.class,
        SimulateCommand.class,
        FaultsCommand.class,
        DrillCommand.class);
  }
}

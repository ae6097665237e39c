/** A leader's index of intents and cached keys, and the settlement of intents. */
package io.cedarleaf.tx.transaction.intent;

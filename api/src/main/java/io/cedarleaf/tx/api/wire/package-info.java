/** Reusable views that decode a serialized request in place. */
package io.cedarleaf.tx.api.wire;

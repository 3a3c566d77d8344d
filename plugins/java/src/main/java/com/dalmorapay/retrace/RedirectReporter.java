package com.dalmorapay.retrace;

import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.context.Context;

/**
 * The Java agent copies this class into the class loader of each observed client, which cannot see
 * the plug-in. So it reaches {@link Redirects} through the propagator, with an array as carrier.
 */
public final class RedirectReporter {
  private RedirectReporter() {}

  /** Takes objects whose text has the headers and the URL of the next request. */
  public static void reportRedirect(Object headers, Object url) {
    Object[] carrier = {Redirects.CARRIER_TAG, headers, url};
    GlobalOpenTelemetry.getPropagators()
        .getTextMapPropagator()
        .inject(Context.root(), carrier, (unused, key, value) -> {});
  }
}

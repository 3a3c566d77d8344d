package com.dalmorapay.retrace;

import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.context.Context;
import java.lang.reflect.Method;
import java.util.Arrays;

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

  /** Takes a request of Apache HttpClient 4 or 5. {@code url} is null for a retry. */
  public static void reportApacheRequest(Object request, Object url)
      throws ReflectiveOperationException {
    Object headers;
    try {
      headers = callGetter(request, "getHeaders");
    } catch (NoSuchMethodException e) { // Version 4.
      headers = callGetter(request, "getAllHeaders");
    }
    reportRedirect(Arrays.toString((Object[]) headers), url);
  }

  /** Calls a public method, also of a class that is not public. */
  public static Object callGetter(Object target, String name) throws ReflectiveOperationException {
    Method getter = target.getClass().getMethod(name);
    getter.setAccessible(true);
    return getter.invoke(target);
  }
}

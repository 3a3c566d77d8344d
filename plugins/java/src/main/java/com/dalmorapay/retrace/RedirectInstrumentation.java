package com.dalmorapay.retrace;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import io.opentelemetry.javaagent.extension.instrumentation.InstrumentationModule;
import io.opentelemetry.javaagent.extension.instrumentation.TypeInstrumentation;
import io.opentelemetry.javaagent.extension.instrumentation.TypeTransformer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.description.type.TypeDescription;
import net.bytebuddy.matcher.ElementMatcher;

/**
 * Under the Java agent, observes the clients that redirect or retry within one span. An advice is
 * copied into its client, whose class file may be for Java 6, so it must use no later feature.
 */
public final class RedirectInstrumentation extends InstrumentationModule {
  /** The Java agent calls this. */
  public RedirectInstrumentation() {
    super("retrace-redirects");
  }

  @Override
  public List<String> getAdditionalHelperClassNames() {
    return Collections.singletonList("com.dalmorapay.retrace.RedirectReporter");
  }

  @Override
  public List<TypeInstrumentation> typeInstrumentations() {
    ElementMatcher<MethodDescription> getLocation = named("getLocationURI").and(takesArguments(3));
    return Arrays.asList(
        createHook("jdk.internal.net.http.RedirectFilter", named("response"), "HttpClientAdvice"),
        createHook(
            "sun.net.www.protocol.http.HttpURLConnection", named("followRedirect"), "UrlAdvice"),
        createHook(
            "org.apache.http.impl.client.DefaultRedirectStrategy", getLocation, "ApacheAdvice"),
        createHook(
            "org.apache.hc.client5.http.impl.DefaultRedirectStrategy",
            getLocation,
            "ApacheAdvice"),
        createHook(
            "org.apache.http.impl.client.DefaultHttpRequestRetryHandler",
            named("retryRequest"),
            "ApacheRetryAdvice"),
        createHook(
            "org.apache.hc.client5.http.impl.DefaultHttpRequestRetryStrategy",
            named("retryRequest"),
            "ApacheRetryAdvice"),
        createHook(
            "com.google.api.client.http.HttpRequest", named("handleRedirect"), "GoogleAdvice"));
  }

  private static TypeInstrumentation createHook(
      String typeName, ElementMatcher<MethodDescription> method, String adviceName) {
    return new TypeInstrumentation() {
      @Override
      public ElementMatcher<TypeDescription> typeMatcher() {
        return named(typeName);
      }

      @Override
      public void transform(TypeTransformer transformer) {
        transformer.applyAdviceToMethod(
            method, RedirectInstrumentation.class.getName() + "$" + adviceName);
      }
    };
  }

  /** For java.net.http.HttpClient. */
  public static final class HttpClientAdvice {
    private HttpClientAdvice() {}

    /** {@code next} is the request that follows the response, or null. */
    @Advice.OnMethodExit(suppress = Throwable.class)
    public static void reportRedirect(@Advice.Return Object next)
        throws ReflectiveOperationException {
      if (next != null) {
        // The public method headers() is instrumented, and would inject again.
        Object headers = next.getClass().getDeclaredMethod("getUserHeaders").invoke(next);
        Object url = next.getClass().getMethod("uri").invoke(next);
        RedirectReporter.reportRedirect(headers, url);
      }
    }
  }

  /** For java.net.HttpURLConnection. */
  public static final class UrlAdvice {
    private UrlAdvice() {}

    /** The fields describe the next request. */
    @Advice.OnMethodExit(suppress = Throwable.class)
    public static void reportRedirect(
        @Advice.Return boolean isRedirected,
        @Advice.FieldValue("requests") Object headers,
        @Advice.FieldValue("url") Object url) {
      if (isRedirected) {
        RedirectReporter.reportRedirect(headers, url);
      }
    }
  }

  /** For Apache HttpClient 4 and 5. */
  public static final class ApacheAdvice {
    private ApacheAdvice() {}

    /** The next request copies the headers of {@code request}. */
    @Advice.OnMethodExit(suppress = Throwable.class)
    public static void reportRedirect(@Advice.Argument(0) Object request, @Advice.Return Object url)
        throws ReflectiveOperationException {
      RedirectReporter.reportApacheRequest(request, url);
    }
  }

  /** For the default retries of Apache HttpClient 4 and 5, which exclude a failed connect. */
  public static final class ApacheRetryAdvice {
    private ApacheRetryAdvice() {}

    /** The last argument is the context, which has the request that is sent again. */
    @Advice.OnMethodExit(suppress = Throwable.class)
    public static void reportRetry(
        @Advice.AllArguments Object[] arguments, @Advice.Return boolean isRetried)
        throws ReflectiveOperationException {
      if (isRetried) {
        Object context = arguments[arguments.length - 1];
        RedirectReporter.reportApacheRequest(
            RedirectReporter.callGetter(context, "getRequest"), null);
      }
    }
  }

  /** For the HTTP client of Google's libraries. */
  public static final class GoogleAdvice {
    private GoogleAdvice() {}

    /** The fields describe the next request. */
    @Advice.OnMethodExit(suppress = Throwable.class)
    public static void reportRedirect(
        @Advice.Return boolean isRedirected,
        @Advice.FieldValue("headers") Object headers,
        @Advice.FieldValue("url") Object url) {
      if (isRedirected) {
        RedirectReporter.reportRedirect(headers, url);
      }
    }
  }
}

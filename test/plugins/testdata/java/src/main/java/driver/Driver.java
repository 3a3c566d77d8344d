package driver;

import com.dalmorapay.retrace.Retrace;
import com.dalmorapay.retrace.TriggerResult;
import com.google.gson.Gson;
import com.google.gson.annotations.SerializedName;
import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.common.Value;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanBuilder;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.context.propagation.TextMapPropagator;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Runs the commands of driver_test.go. */
public final class Driver implements TextMapGetter<Map<String, String>> {
  private record Command(
      String op,
      String span,
      int kind,
      String scope,
      String parent,
      Map<String, String> headers,
      Map<String, String> attributes,
      Command link,
      List<Command> links,
      @SerializedName("trace_id") String traceId,
      int count,
      int rate,
      String name) {}

  /** A class of its own, so that the driver also loads with an API that lacks Value. */
  private static final class ComplexAttribute {
    static void setOn(Span span) {
      Value<?> array = Value.of(Value.of(""), Value.of(false), Value.of(new byte[] {1}));
      span.setAttribute(AttributeKey.valueKey("map"), Value.of(Map.of("array", array)));
    }
  }

  /** A class of its own, because an application under the Java agent has no SDK. */
  private static final class SdkFlush {
    static void flushProvider() throws ReflectiveOperationException {
      Object wrapper = GlobalOpenTelemetry.getTracerProvider();
      Method getProvider = wrapper.getClass().getDeclaredMethod("unobfuscate");
      getProvider.setAccessible(true);
      ((SdkTracerProvider) getProvider.invoke(wrapper)).forceFlush().join(1, TimeUnit.HOURS);
    }
  }

  private final Tracer tracer = GlobalOpenTelemetry.getTracer("driver");
  private final TextMapPropagator propagator =
      GlobalOpenTelemetry.getPropagators().getTextMapPropagator();
  private final Map<String, Span> spans = new HashMap<>();

  /** Answers each line of the standard input. */
  public static void main(String[] arguments) throws Exception {
    Driver driver = new Driver();
    Gson gson = new Gson();
    for (Scanner input = new Scanner(System.in, "UTF-8"); input.hasNextLine(); ) {
      Command command = gson.fromJson(input.nextLine(), Command.class);
      System.out.println(gson.toJson(driver.runCommand(command)));
    }
  }

  private Map<String, String> runCommand(Command command) throws Exception {
    Map<String, String> result =
        new HashMap<>(command.headers == null ? Map.of() : command.headers);
    switch (command.op) {
      case "start" -> {
        SpanKind kind = SpanKind.values()[command.kind - 1];
        Span span = startSpan(command.span, kind, getParent(command), command);
        spans.put(command.span, span);
        result.put("trace_id", span.getSpanContext().getTraceId());
        result.put("span_id", span.getSpanContext().getSpanId());
      }
      case "inject" -> propagator.inject(getContext(command.span), result, Map::put);
      case "end" -> spans.get(command.span).end();
      case "set_all_fields" -> setAllFields(spans.get(command.span));
      case "serve" -> serveRequests(command);
      case "serve_in_threads" -> serveInThreads(command);
      case "generate" -> new SpanGenerator(tracer).generateSpans(command.count, command.rate);
      case "flush" -> SdkFlush.flushProvider();
      case "end_after_shutdown" ->
          Runtime.getRuntime().addShutdownHook(new Thread(() -> endAfterShutdown(command.span)));
      case "serve_after_shutdown" ->
          Runtime.getRuntime().addShutdownHook(new Thread(() -> serveAfterShutdown(command)));
      case "receive" -> result = Map.of("tracestate", receiveRequest(command));
      case "trigger" -> result = submitTrigger(command);
      default -> throw new IllegalArgumentException("unknown op " + command.op);
    }
    return result;
  }

  private Map<String, String> submitTrigger(Command command) {
    Context context = getContext(command.span);
    TriggerResult outcome =
        command.traceId == null
            ? context.wrapSupplier(() -> Retrace.trigger(command.name)).get().join()
            : Retrace.trigger(command.name, command.traceId).join();
    String stored = String.valueOf(outcome.isStored());
    return Map.of("code", outcome.getCode(), "message", outcome.getMessage(), "stored", stored);
  }

  /** Ends a span once the SDK has skipped one of its children, and flushes with a trigger. */
  private void endAfterShutdown(String spanName) {
    Context parent = getContext(spanName);
    String parentId = spans.get(spanName).getSpanContext().getSpanId();
    while (true) {
      Span step = tracer.spanBuilder("step").setParent(parent).startSpan();
      if (step.getSpanContext().getSpanId().equals(parentId) || !step.isRecording()) {
        break;
      }
      step.end();
      LockSupport.parkNanos(10_000_000);
    }
    spans.get(spanName).end();
    parent.wrapSupplier(() -> Retrace.trigger("flush")).get().join();
  }

  /** Serves a request with one call once the SDK records nothing, and flushes with a trigger. */
  private void serveAfterShutdown(Command command) {
    for (boolean isRecording = true; isRecording; LockSupport.parkNanos(10_000_000)) {
      Span probe = tracer.spanBuilder("probe").setNoParent().startSpan();
      isRecording = probe.isRecording();
      probe.end();
    }
    Context parent = getParent(command);
    Span span = startSpan("server", SpanKind.SERVER, parent, command);
    propagator.inject(parent.with(span), new HashMap<String, String>(), Map::put);
    span.end();
    parent.wrapSupplier(() -> Retrace.trigger("flush")).get().join();
  }

  private static void setAllFields(Span span) {
    span.setAttribute("text", "é".repeat(9000)).setAttribute("negative", -5);
    span.setAttribute(AttributeKey.doubleArrayKey("ratios"), List.of(0.0, 0.5));
    ComplexAttribute.setOn(span);
    span.recordException(new IllegalStateException()).setStatus(StatusCode.ERROR, "declined");
  }

  /** Returns the tracestate header that the application sees. */
  private String receiveRequest(Command command) throws Exception {
    if (command.name.equals("tomcat")) {
      return Servers.serveWithTomcat(command.headers);
    } else if (command.name.equals("netty")) {
      return Servers.serveWithNetty(command.headers);
    }
    Map<String, String> carrier =
        command.name.equals("map") ? command.headers : Map.copyOf(command.headers);
    Context parent = propagator.extract(Context.root(), carrier, this);
    startSpan("server", SpanKind.SERVER, parent, command).end();
    return carrier.get("tracestate");
  }

  private void serveInThreads(Command command) throws InterruptedException {
    Thread[] threads = new Thread[8];
    for (int index = 0; index < threads.length; index++) {
      threads[index] =
          new Thread(
              () -> {
                Thread.currentThread().interrupt(); // It would close a channel that this uses.
                serveRequests(command);
              });
      threads[index].start();
    }
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private void serveRequests(Command command) {
    for (int index = 0; index < command.count; index++) {
      Context parent = getParent(command);
      Span server = startSpan("server", SpanKind.SERVER, parent, command);
      Span internal = tracer.spanBuilder("internal").setParent(parent.with(server)).startSpan();
      Span client = startSpan("client", SpanKind.CLIENT, parent.with(internal), command);
      propagator.inject(parent.with(client), new HashMap<String, String>(), Map::put);
      client.end();
      internal.end();
      server.end();
    }
  }

  private Span startSpan(String name, SpanKind kind, Context parent, Command command) {
    Tracer scoped = command.scope == null ? tracer : GlobalOpenTelemetry.getTracer(command.scope);
    SpanBuilder builder = scoped.spanBuilder(name).setSpanKind(kind).setParent(parent);
    if (command.attributes != null) {
      command.attributes.forEach(builder::setAttribute);
    }
    if (command.link != null) {
      builder.addLink(Span.fromContext(getParent(command.link)).getSpanContext());
    }
    for (Command link : command.links == null ? List.<Command>of() : command.links) {
      builder.addLink(Span.fromContext(getParent(link)).getSpanContext());
    }
    return builder.startSpan();
  }

  private Context getParent(Command command) {
    return command.headers == null
        ? getContext(command.parent)
        : propagator.extract(Context.root(), new HashMap<>(command.headers), this);
  }

  private Context getContext(String spanName) {
    return Context.root().with(spans.getOrDefault(spanName, Span.getInvalid()));
  }

  @Override
  public Iterable<String> keys(Map<String, String> carrier) {
    return carrier.keySet();
  }

  @Override
  public String get(Map<String, String> carrier, String key) {
    return carrier.get(key);
  }
}

package com.dalmorapay.retrace;

import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.sdk.autoconfigure.spi.AutoConfigurationCustomizer;
import io.opentelemetry.sdk.autoconfigure.spi.AutoConfigurationCustomizerProvider;
import io.opentelemetry.sdk.autoconfigure.spi.ConfigProperties;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProviderBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.logging.Logger;

/** The entry point, which the Java agent and SDK autoconfiguration load as a service. */
public final class RetraceCustomizer implements AutoConfigurationCustomizerProvider {
  private AgentClient agent;
  private Exporter exporter; // Null if the plug-in is disabled.
  private Resource resource;

  /** Runs last, so that it wraps the samplers of other extensions. */
  @Override
  public int order() {
    return Integer.MAX_VALUE;
  }

  @Override
  public void customize(AutoConfigurationCustomizer customizer) {
    customizer
        .addPropertiesCustomizer(this::readConfig)
        .addResourceCustomizer((configured, config) -> resource = configured)
        .addPropagatorCustomizer(
            (propagator, config) ->
                exporter != null && propagator instanceof W3CTraceContextPropagator
                    ? new BreadcrumbPropagator(exporter)
                    : propagator)
        .addSamplerCustomizer(
            (sampler, config) -> exporter == null ? sampler : new RecordingSampler(sampler))
        .addTracerProviderCustomizer(
            (builder, config) -> exporter == null ? builder : addProcessor(builder));
  }

  /** Creates the exporter, and returns the SDK properties to override. */
  private Map<String, String> readConfig(ConfigProperties config) {
    Map<String, String> overrides = new HashMap<>();
    if (config.getBoolean("otel.sdk.disabled", false)) {
      return overrides;
    }
    try {
      createExporter(config);
    } catch (IllegalArgumentException e) {
      Logger.getLogger(getClass().getName()).severe("Retrace is disabled: " + e.getMessage());
      return overrides;
    }

    // The last propagator's parent wins, and only that of tracecontext has the breadcrumb.
    List<String> propagators = getList(config, "otel.propagators", "baggage");
    if (!propagators.contains("none")) {
      propagators.removeIf("tracecontext"::equals);
      propagators.add("tracecontext");
      overrides.put("otel.propagators", String.join(",", propagators));
    }

    // A stock exporter would send the agent a second, uncounted copy of every span.
    List<String> exporters = getList(config, "otel.traces.exporter", "otlp");
    String endpoint = getString(config, "otel.exporter.otlp.endpoint", "http://localhost:4318");
    if (agent.hasEndpoint(getString(config, "otel.exporter.otlp.traces.endpoint", endpoint))
        && exporters.remove("otlp")) {
      overrides.put(
          "otel.traces.exporter", exporters.isEmpty() ? "none" : String.join(",", exporters));
    }
    return overrides;
  }

  private void createExporter(ConfigProperties config) {
    String url = getString(config, "retrace.agent.url", "http://127.0.0.1:4318");
    agent = new AgentClient(url, getString(config, "retrace.agent.token", ""));
    String size = getString(config, "retrace.max.queue.size", "16384");
    if (!size.matches("[1-9][0-9]{0,7}")) {
      throw new IllegalArgumentException(
          "RETRACE_MAX_QUEUE_SIZE=\"" + size + "\" is not an integer from 1 to 99999999");
    }
    exporter = new Exporter(agent, Integer.parseInt(size));
  }

  private SdkTracerProviderBuilder addProcessor(SdkTracerProviderBuilder builder) {
    exporter.startThread(resource);
    Retrace.triggerFunction = new TriggerClient(agent, exporter)::submitTrigger;
    return builder.addSpanProcessor(new VisitProcessor(exporter));
  }

  private static String getString(ConfigProperties config, String name, String defaultValue) {
    String value = config.getString(name, "").trim();
    return value.isEmpty() ? defaultValue : value;
  }

  private static List<String> getList(ConfigProperties config, String name, String defaultValue) {
    return new ArrayList<>(config.getList(name, Arrays.asList(defaultValue)));
  }
}

package com.dalmorapay.retrace;

import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.sdk.autoconfigure.spi.AutoConfigurationCustomizer;
import io.opentelemetry.sdk.autoconfigure.spi.AutoConfigurationCustomizerProvider;
import io.opentelemetry.sdk.autoconfigure.spi.ConfigProperties;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProviderBuilder;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.Collections;
import java.util.Map;
import java.util.logging.Logger;

/** The entry point, which the Java agent and SDK autoconfiguration load as a service. */
public final class RetraceCustomizer implements AutoConfigurationCustomizerProvider {
  // The plug-in uses only stable interfaces, which every later 1.x keeps.
  private static final int MIN_SDK_MINOR_VERSION = 34;

  private Agent agent;
  private Recorder recorder; // Null if the plug-in is disabled.
  private BreadcrumbPropagator propagator;
  private Resource resource;
  private Path socketPath;

  /** Runs last, so that it wraps the samplers and propagators of other extensions. */
  @Override
  public int order() {
    return Integer.MAX_VALUE;
  }

  @Override
  public void customize(AutoConfigurationCustomizer customizer) {
    String version =
        Resource.getDefault().getAttribute(AttributeKey.stringKey("telemetry.sdk.version"));
    if (!isSupported(version)) {
      logDisabled("SDK " + version + " is not 1." + MIN_SDK_MINOR_VERSION + " or a later 1.x");
      return;
    }
    customizer
        .addPropertiesCustomizer(this::readConfig)
        .addResourceCustomizer((configured, config) -> resource = configured)
        .addPropagatorCustomizer(
            (configured, config) ->
                recorder == null ? configured : propagator.addDelegate(configured))
        .addSamplerCustomizer(
            (sampler, config) -> recorder == null ? sampler : new RecordingSampler(sampler))
        .addSpanExporterCustomizer(
            (stock, config) ->
                recorder == null ? stock : DuplicateFilter.wrapExporter(stock, agent))
        .addTracerProviderCustomizer(
            (builder, config) -> recorder == null ? builder : addProcessor(builder));
  }

  /** Also accepts an unknown version, as in a repackaged application with no version file. */
  private static boolean isSupported(String version) {
    if (version == null || !version.matches("\\d{1,4}\\.\\d{1,4}\\..*")) {
      return true;
    }
    String[] parts = version.split("\\.");
    return parts[0].equals("1") && Integer.parseInt(parts[1]) >= MIN_SDK_MINOR_VERSION;
  }

  private static void logDisabled(String cause) {
    Logger.getLogger(RetraceCustomizer.class.getName()).severe("Retrace is disabled: " + cause);
  }

  /** Creates the recorder. It overrides no property. */
  private Map<String, String> readConfig(ConfigProperties config) {
    try {
      if (!config.getBoolean("otel.sdk.disabled", false)) {
        createRecorder(config);
      }
    } catch (IllegalArgumentException e) {
      logDisabled(e.getMessage());
    }
    return Collections.emptyMap();
  }

  private void createRecorder(ConfigProperties config) {
    String url = getString(config, "retrace.agent.url", "http://127.0.0.1:4318");
    agent = new Agent(url, getString(config, "retrace.agent.token", ""));
    String size = getString(config, "retrace.max.queue.size", "");
    if (!size.matches("([1-9][0-9]{0,7})?")) {
      throw new IllegalArgumentException(
          "RETRACE_MAX_QUEUE_SIZE=\"" + size + "\" is not an integer from 1 to 99999999");
    }
    socketPath = Paths.get(getString(config, "retrace.socket", "/run/retrace/agent.sock"));
    Backlog backlog = new Backlog(size.isEmpty() ? 0 : Integer.parseInt(size));
    recorder = new Recorder(agent, backlog, new Presence(socketPath));
    propagator = new BreadcrumbPropagator(agent, recorder);
  }

  private SdkTracerProviderBuilder addProcessor(SdkTracerProviderBuilder builder) {
    String service = resource.getAttribute(AttributeKey.stringKey("service.name"));
    QueueClient queue = new QueueClient(agent, recorder, socketPath, String.valueOf(service));
    Exporter exporter = new Exporter(agent, recorder, resource);
    Runnable runTransports =
        () -> {
          String cause = queue.runWhileUsable();
          recorder.log.logInfo("uses OTLP to " + agent.url + ", which costs more: " + cause);
          exporter.runLoop();
        };
    Threads.createDaemonThread("retrace-export", runTransports).start();
    Retrace.triggerFunction = new TriggerClient(agent, recorder, queue.triggers)::submitTrigger;
    return builder.addSpanProcessor(new VisitProcessor(recorder));
  }

  private static String getString(ConfigProperties config, String name, String defaultValue) {
    String value = config.getString(name, "").trim();
    return value.isEmpty() ? defaultValue : value;
  }
}

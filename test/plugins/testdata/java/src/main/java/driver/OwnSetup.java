package driver;

import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.AutoConfiguredOpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.AutoConfiguredOpenTelemetrySdkBuilder;
import io.opentelemetry.sdk.trace.samplers.Sampler;

/** Ends one span. An argument is the exporter's endpoint. With none, it replaces the sampler. */
public final class OwnSetup {
  public static void main(String[] arguments) {
    AutoConfiguredOpenTelemetrySdkBuilder builder = AutoConfiguredOpenTelemetrySdk.builder();
    if (arguments.length == 0) {
      builder.addTracerProviderCustomizer(
          (provider, config) -> provider.setSampler(Sampler.alwaysOn()));
    } else {
      builder.addSpanExporterCustomizer(
          (exporter, config) -> OtlpHttpSpanExporter.builder().setEndpoint(arguments[0]).build());
    }
    try (OpenTelemetrySdk sdk = builder.build().getOpenTelemetrySdk()) {
      sdk.getTracer("job").spanBuilder("uncounted").startSpan().end();
    }
  }
}

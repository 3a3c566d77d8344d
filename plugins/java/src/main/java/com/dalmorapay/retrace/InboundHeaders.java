package com.dalmorapay.retrace;

import java.lang.reflect.Method;
import java.util.Map;

/** Writes to the carriers of inbound requests, for which OpenTelemetry has only a getter. */
final class InboundHeaders {
  /** The method that returns the request from a carrier of the Netty instrumentation, or null. */
  private static final ClassValue<Method> NETTY_REQUEST_GETTERS =
      new ClassValue<Method>() {
        @Override
        protected Method computeValue(Class<?> type) {
          for (Method method : type.getMethods()) {
            if (method.getParameterCount() == 0
                && method.getReturnType().getName().endsWith("handler.codec.http.HttpRequest")) {
              method.setAccessible(true);
              return method;
            }
          }
          return null;
        }
      };

  private InboundHeaders() {}

  /** Replaces a header of a map, Tomcat or Netty. Returns false for any other carrier. */
  @SuppressWarnings("unchecked")
  static boolean replaceHeader(Object carrier, String name, String value) {
    try {
      if (carrier instanceof Map) {
        Map<Object, Object> map = (Map<Object, Object>) carrier;
        return map.get(name) instanceof String && map.replace(name, value) != null;
      }
      if (carrier.getClass().getName().equals("org.apache.coyote.Request")) {
        Object headers = carrier.getClass().getMethod("getMimeHeaders").invoke(carrier);
        Object field = headers.getClass().getMethod("setValue", String.class).invoke(headers, name);
        field.getClass().getMethod("setString", String.class).invoke(field, value);
        return true;
      }
      Method getRequest = NETTY_REQUEST_GETTERS.get(carrier.getClass());
      if (getRequest != null) {
        Method getHeaders = getRequest.getReturnType().getMethod("headers");
        Method setHeader = getHeaders.getReturnType().getMethod("set", String.class, Object.class);
        setHeader.invoke(getHeaders.invoke(getRequest.invoke(carrier)), name, value);
      }
      return getRequest != null;
    } catch (ReflectiveOperationException | RuntimeException | LinkageError e) {
      return false;
    }
  }
}

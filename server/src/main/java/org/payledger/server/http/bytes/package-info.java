/** Text as bytes: how it is searched, kept until it is parsed, and written. It knows neither HTTP nor JSON. */
package org.payledger.server.http.bytes;

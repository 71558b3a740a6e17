package org.payledger.server.api;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * The ISO 4217 currencies, withdrawn ones too. The JDK's list changes with its updates and settings, and nodes that
 * disagreed would accept a request and refuse its retry. Codes may be added here, but never removed, and a code's
 * decimals never change, since stored amounts are counted in them.
 */
public final class Currencies {
    /** For each code, how many digits of an amount follow the decimal mark. */
    public static final Map<String, Integer> DECIMALS = decimals();

    private Currencies() {}

    /** Whether the text has the form of a code. */
    static boolean isCode(String text) {
        return DECIMALS.containsKey(text) || text.matches("[A-Z]{3}");
    }

    private static Map<String, Integer> decimals() {
        Map<String, Integer> decimals = new HashMap<>();
        add(decimals, 0, """
                ADP BEF BIF BYB BYR CLP DJF ESP GNF GRD ISK ITL JPY KMF KRW LUF MGF PTE PYG ROL RWF TPE TRL UGX
                UYI VND VUV XAF XAG XAU XBA XBB XBC XBD XDR XFO XFU XOF XPD XPF XPT XSU XTS XUA""");
        add(decimals, 2, """
                AED AFA AFN ALL AMD ANG AOA ARS ATS AUD AWG AYM AZM AZN BAM BBD BDT BGL BGN BMD BND BOB BOV BRL
                BSD BTN BWP BYN BZD CAD CDF CHE CHF CHW CNY COP COU CRC CSD CUC CUP CVE CYP CZK DEM DKK DOP DZD
                EEK EGP ERN ETB EUR FIM FJD FKP FRF GBP GEL GHC GHS GIP GMD GTQ GWP GYD HKD HNL HRK HTG HUF IDR
                IEP ILS INR IRR JMD KES KGS KHR KPW KYD KZT LAK LBP LKR LRD LSL LTL LVL MAD MDL MGA MKD MMK MNT
                MOP MRO MRU MTL MUR MVR MWK MXN MXV MYR MZM MZN NAD NGN NIO NLG NOK NPR NZD PAB PEN PGK PHP PKR
                PLN QAR RON RSD RUB RUR SAR SBD SCR SDD SDG SEK SGD SHP SIT SKK SLE SLL SOS SRD SRG SSP STD STN
                SVC SYP SZL THB TJS TMM TMT TOP TRY TTD TWD TZS UAH USD USN USS UYU UZS VEB VED VEF VES WST XAD
                XCD XCG YER YUM ZAR ZMK ZMW ZWD ZWG ZWL ZWN ZWR""");
        add(decimals, 3, """
                BHD IQD JOD KWD LYD OMR TND""");
        add(decimals, 4, """
                CLF UYW""");
        return Collections.unmodifiableMap(decimals);
    }

    private static void add(Map<String, Integer> decimals, int digits, String codes) {
        for (String code : codes.split("\\s", -1)) {
            decimals.put(code, digits);
        }
    }
}
